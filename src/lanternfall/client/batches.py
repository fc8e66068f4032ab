"""Where each reply stands in a stream with several prompts. Each is a request, with its own event ids."""

import json


class BatchPlaces:
    """Nothing of such a stream may be passed on until it `has_all`, since until then it could not be resumed."""

    def __init__(self, prompts: int) -> None:
        self._prompts = prompts
        self._ids: dict[bytes, bytes] = {}  # The latest, by request.
        self._first_choices: dict[bytes, int] = {}
        self._finished: set[int] = set()  # Choices.
        self._unheard: set[bytes] = set()  # The requests that this connection has yet to go on with.

    @property
    def has_any(self) -> bool:
        return bool(self._ids)

    @property
    def has_all(self) -> bool:
        return len(self._ids) == self._prompts

    @property
    def event_ids(self) -> list[bytes]:
        """In the order of their prompts."""
        return [self._ids[each] for each in sorted(self._ids, key=self._first_choices.__getitem__)]

    def begin_connection(self) -> None:
        if not self.has_all:
            self._ids, self._finished = {}, set()
        self._unheard = set(self._ids)

    def goes_on_with(self, event_id: bytes, data: bytes) -> bool:
        """Takes an event. False if a resume has not gone on from where the stream was."""
        if not event_id:
            return not self._unheard
        request = event_id.partition(b".")[0]
        if request in self._unheard:
            self._unheard.remove(request)
            if place_of(event_id) != place_of(self._ids[request]):
                return False
        elif request not in self._ids:
            if self.has_all:
                return False
            self._first_choices[request] = json.loads(data)["choices"][0]["index"]
        self._ids[request] = event_id
        return True

    def is_told_again(self, data: bytes) -> bool:
        """Takes an event. A resume repeats the `finish_reason` of each reply that had ended."""
        if b'"finish_reason":"' not in data:
            return False
        choice = json.loads(data)["choices"][0]
        is_known = choice["index"] in self._finished
        self._finished |= {choice["index"]} if choice["finish_reason"] else set()
        return is_known


def place_of(event_id: bytes) -> list[bytes]:
    """The request that an id belongs to, and how many of its tokens it covers."""
    parts = event_id.split(b".")
    return parts[:1] + parts[-4:-3]
