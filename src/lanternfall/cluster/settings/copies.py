"""What nodes keep of the settings on their disks, for a restart while the store is away."""

import glob
import hmac
from contextlib import suppress
from operator import attrgetter
from pathlib import Path

import msgspec

from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.manifest import read_copy
from lanternfall.cluster.settings.order import newer_of
from lanternfall.config.fleet import Fleet
from lanternfall.config.settings import Settings
from lanternfall.runtime.process import sync_directory


class SerialMark:
    """The highest serial that a node has had, in the name of an empty file, which a full disk can still rename."""

    def __init__(self, copy: Path, setup: Setup) -> None:
        self._stem = copy.with_name(f".{copy.name}.had-{_cluster_of(setup)}-")
        marks = copy.parent.glob(f"{glob.escape(self._stem.name)}[0-9]*")
        self.serial = max((int(mark.name.rpartition("-")[2]) for mark in marks), default=0)

    @property
    def path(self) -> Path:
        return Path(f"{self._stem}{self.serial}")

    def raise_to(self, serial: int) -> None:
        """Even 0 gets its file, since a full disk may make none later."""
        if serial > self.serial or not (self.serial or self.path.exists()):
            raised = Path(f"{self._stem}{serial}")
            if self.path.exists():
                self.path.rename(raised)
            else:
                raised.touch(0o600)
            self.serial = serial
            sync_directory(raised.parent)


def _cluster_of(setup: Setup) -> str:
    """Tells this cluster's marks from those of another that has used the same folder."""
    return hmac.new(setup.secret, b"mark of up" if setup.layout.nodes else b"mark", "sha256").hexdigest()[:8]


def highest_serial_in(folder: Path, setup: Setup | None = None) -> int:
    """The highest `SerialMark` in that folder: of that cluster's nodes, or else of any."""
    marks = folder.glob(f".*.had-{_cluster_of(setup) if setup else '????????'}-[0-9]*")
    return max((int(mark.name.rpartition("-")[2]) for mark in marks), default=0)


def newest_copy_in(folder: Path, secret: bytes, *, needs_tenants: bool = True) -> Settings | None:
    """The newest publication that any node of `up` has saved in that folder."""
    newest = None
    for content in {read_copy(path, secret) for path in folder.glob("[!.]*")}:
        with suppress(msgspec.DecodeError):
            settings = msgspec.msgpack.decode(content or b"", type=Settings)
            if settings.basis and (settings.tenants or not needs_tenants):
                newest = newer_of(newest or settings, settings)
    return newest


def newest_settings(setup: Setup) -> Settings | None:
    """Only `up` needs these, since its layout has the fleet file, which publications do not change."""
    if not setup.layout.nodes:
        return None
    known = [newest_copy_in(setup.state / "settings", setup.secret, needs_tenants=False)]
    known += [msgspec.msgpack.decode(setup.published, type=Settings)] if setup.published else []
    newest = max(filter(None, known), key=attrgetter("serial"), default=None)
    return newest if newest and newest.serial >= setup.settings_serial else None


def fleet_in_force(setup: Setup) -> Fleet:
    """Returns the node's fleet, with the models that were last published as far as this machine knows."""
    newest = newest_settings(setup)
    return newest.catalog.over(setup.config.fleet) if newest and newest.catalog else setup.config.fleet
