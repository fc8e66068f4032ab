"""Traces and log lines about single requests, made once each has ended.

No span is open while a request runs. A stream notes a few times as it goes, and when it ends `core` decides
whether it is worth telling of. Once a second a few of those become log lines and `spans`,
which `collector` posts. Nothing on the request path waits for any of it.
"""
