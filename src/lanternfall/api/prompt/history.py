"""Remembers the tokens of recent prompts, so that a conversation's turn tokenises little but its new text.

Each piece of text is kept under a *scope*: the root of its prompt's block hashes. So a request can gain only from
those whose KV cache it could share, and its timing says nothing of anybody else's text.
"""

from collections import OrderedDict
from collections.abc import Callable
from hashlib import sha256
from threading import Lock

MAX_BYTES = 32 * 2**20  # About eight million tokens.
CUT = "e "  # A long text is cut between these two characters, if that can change no token.
_PIECE_CHARACTERS = 4096  # At least, but for a text's last piece.
_MIN_CHARACTERS = 128  # A shorter piece is quicker to tokenise again.
_OVERHEAD_BYTES = 200  # Of an entry's key and objects.


class TokenHistory:
    """An LRU cache in front of a function that tokenises one text. Any thread may call it."""

    def __init__(self, encode: Callable[[str], bytes], *, may_cut: bool, max_bytes: int = MAX_BYTES) -> None:
        self.size_bytes = 0
        self._encode = encode
        self._may_cut = may_cut
        self._max_bytes = max_bytes
        self._tokens: OrderedDict[bytes, bytes] = OrderedDict()
        self._lock = Lock()

    def encode(self, text: str, scope: bytes) -> bytes:
        """With an empty scope, nothing is looked up or kept. All other scopes must be of one length."""
        if not scope:
            return self._encode(text)
        pieces, start = [], 0
        while self._may_cut and (end := text.find(CUT, start + _PIECE_CHARACTERS) + 1):
            pieces.append(self._encode_piece(text[start:end], scope))
            start = end
        pieces.append(self._encode_piece(text[start:], scope))
        return b"".join(pieces)

    def _encode_piece(self, text: str, scope: bytes) -> bytes:
        if len(text) < _MIN_CHARACTERS:
            return self._encode(text)
        key = sha256(scope + text.encode()).digest()
        with self._lock:
            if (tokens := self._tokens.get(key)) is not None:
                self._tokens.move_to_end(key)
                return tokens
        tokens = self._encode(text)
        with self._lock:
            if key not in self._tokens:
                self._tokens[key] = tokens
                self.size_bytes += len(tokens) + _OVERHEAD_BYTES
            while self.size_bytes > self._max_bytes:
                self.size_bytes -= len(self._tokens.popitem(last=False)[1]) + _OVERHEAD_BYTES
        return tokens
