"""HTTP/1.1 connections: parsing, framing and back-pressure."""
