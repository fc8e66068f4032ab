"""Measurements that each answer one question, and print or draw the answer."""
