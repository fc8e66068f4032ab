"""Compiles a tokenizer's regular expressions to the tables with which `native/bpe.py` splits text into words.

It takes the syntax that tokenizers use: sets of characters, groups, alternatives, greedy repeats, and a negative
look-ahead of one character. A state is the list of what is left to match, in the order in which a backtracking
engine would try it, so both find the same match.
"""

import math
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import regex

from lanternfall.native.bpe import CLASSES, END, INSIDE, MATCHED, START

_QUANTIFIER = r"[?*+]|\{\d{1,2}(?:,\d{0,2})?\}"
_ESCAPE = r"\\[pP]\{\w+\}|\\[sSdrnt]|\\[^\w<>]"
_CHARACTER_SET = rf"\[(?:{_ESCAPE}|(?!&&)[^\\\[\]])+\]|{_ESCAPE}|[^\\\[\]()|?*+{{}}.^$]"
_LEXEME = regex.compile(rf"\((?:\?(?:i?:|!))?|[)|]|{_QUANTIFIER}|{_CHARACTER_SET}")
_BOUNDS = {"?": "0,1", "*": "0,", "+": "1,"}
_MAX_STATES = 1024


class Unsupported(Exception):
    """The tokenizer needs something that these tables cannot do."""


@dataclass(frozen=True)
class _Choice:
    branches: tuple["_Rest", ...]


@dataclass(frozen=True)
class _Repeat:
    node: "_Node"
    least: int
    most: float


@dataclass(frozen=True)
class _NotBefore:
    characters: str


_Node = str | _Choice | _Repeat | _NotBefore  # A string is the pattern of a set of characters.
_Rest = tuple[_Node, ...]


def compile_patterns(patterns: Sequence[str]) -> tuple[bytes, list[bytes]]:
    """Returns the class of every code point, and each pattern's table of moves."""
    parsers = [_Parser(pattern) for pattern in patterns]
    trees = [parser.parse() for parser in parsers]
    classes, members = _classify(sorted({each for parser in parsers for each in parser.character_sets}))
    try:
        return classes, [_tabulate(tree, members) for tree in trees]
    except RecursionError:
        raise Unsupported("a repeat of something that may be empty") from None


def always_splits(classes: bytes, tables: list[bytes], pair: str) -> bool:
    """Whether every text has the same words if it is first cut between those two ASCII characters.

    That holds if each pattern takes the second as it would the end of the text, and one must match from there.
    """
    before, after = (classes[ord(character)] for character in pair)
    is_matched = False
    for table in tables:
        moves = np.frombuffer(table, np.uint16).reshape(-1, CLASSES)
        at_cut = moves[moves[:, before] % MATCHED]
        if (at_cut[:, after] != at_cut[:, END]).any():
            return False
        following = moves[moves[START, after], [*range(max(classes) + 1), END]]
        is_matched |= bool((following & MATCHED).all())
    return is_matched


class _Parser:
    def __init__(self, pattern: str) -> None:
        lexemes = _LEXEME.findall(pattern)
        if "".join(lexemes) != pattern:
            raise Unsupported(pattern)
        self._unread: list[str] = ["", ")", *reversed(lexemes)]
        self.character_sets: set[str] = set()

    def parse(self) -> _Choice:
        tree = self._group(ignores_case=False)
        if self._unread != [""]:
            raise Unsupported("unbalanced parentheses")
        return tree

    def _group(self, ignores_case: bool) -> _Choice:
        branches: list[list[_Node]] = [[]]
        while (lexeme := self._unread.pop()) != ")":
            if lexeme == "|":
                branches.append([])
            else:
                branches[-1].append(self._repeated(self._item(lexeme, ignores_case)))
        return _Choice(tuple(map(tuple, branches)))

    def _item(self, lexeme: str, ignores_case: bool) -> _Node:
        if lexeme == "(?!":
            match self._group(ignores_case).branches:
                case ((str() as characters,),):
                    return _NotBefore(characters)
        elif lexeme.startswith("("):
            return self._group(ignores_case or lexeme == "(?i:")
        elif regex.fullmatch(_CHARACTER_SET, lexeme):
            character_set = f"(?i:{lexeme})" if ignores_case else lexeme
            self.character_sets.add(character_set)
            return character_set
        raise Unsupported(lexeme)

    def _repeated(self, node: _Node) -> _Node:
        if not regex.fullmatch(_QUANTIFIER, self._unread[-1]):
            return node
        quantifier = self._unread.pop()
        bounds = _BOUNDS.get(quantifier, quantifier[1:-1]).split(",")
        return _Repeat(node, int(bounds[0]), float(bounds[-1] or math.inf))


def _classify(character_sets: list[str]) -> tuple[bytes, list[set[str]]]:
    """Groups the code points that are in the same sets. Returns each one's class, and the sets of each class."""
    every = np.arange(sys.maxunicode + 1, dtype="<u4").tobytes().decode("utf-32-le", "surrogatepass")
    edges: dict[int, set[str]] = {0: set(), len(every): set()}  # The sets that begin or end at a code point.
    for characters in character_sets:
        for run in regex.finditer(f"{characters}+", every):
            for edge in run.span():
                edges.setdefault(edge, set()).add(characters)
    numbers: dict[frozenset[str], int] = {}
    inside: frozenset[str] = frozenset()
    classes = bytearray()
    for edge, changed in sorted(edges.items()):
        if (number := numbers.setdefault(inside, len(numbers))) >= INSIDE:
            raise Unsupported("too many classes of characters")
        classes += bytes([number]) * (edge - len(classes))
        inside ^= changed
    return bytes(classes), [set(each) for each in numbers]


def _tabulate(tree: _Choice, members: list[set[str]]) -> bytes:
    states: list[tuple[_Rest, ...]] = [(), ((tree,),)]
    moves = np.zeros((_MAX_STATES, CLASSES), np.uint16)
    for number, state in enumerate(states):  # The list grows as new states are reached.
        if number == _MAX_STATES:
            raise Unsupported("too many states")
        moves[number, INSIDE] = 0 if number == START else number
        for kind, sets in [*enumerate(members), (END, set())]:
            ways = [way for rest in state for way in _advance(rest, sets)]
            before_match = ways[: ways.index(None)] if None in ways else ways
            following = tuple(dict.fromkeys(way for way in before_match if way is not None))
            if following not in states:
                states.append(following)
            moves[number, kind] = states.index(following) | MATCHED * (None in ways)
    if (moves[START] & MATCHED).any():
        raise Unsupported("a pattern that matches no text at all")
    return moves[: len(states)].tobytes()


def _advance(rest: _Rest, sets: set[str]) -> Iterator[_Rest | None]:
    """Yields what may be left after a character of those sets, best first, or `None` for a match before it."""
    if not rest:
        yield None
        return
    node, after = rest[0], rest[1:]
    match node:
        case str() if node in sets:
            yield after
        case _NotBefore(characters) if characters not in sets:
            yield from _advance(after, sets)
        case _Choice(branches):
            for branch in branches:
                yield from _advance(branch + after, sets)
        case _Repeat(repeated, least, most):
            if most:
                yield from _advance((repeated, _Repeat(repeated, max(least - 1, 0), most - 1), *after), sets)
            if not least:
                yield from _advance(after, sets)
