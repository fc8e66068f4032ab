"""NATS writes a stream's configuration and then its checksum, so a crash can leave the two at odds."""

import pytest

from lanternfall.cluster.store.restore import restore
from lanternfall.cluster.store.sources import find_sources
from lanternfall.config.errors import InputError
from tests.migrations.frozen_state import FrozenState


def test_a_restore_keeps_every_message_and_warns_unless_the_configuration_cannot_be_read(tmp_path):
    disk, warnings = FrozenState("5f4403d7-up-killed", tmp_path).disks[0], []

    def restored(target):
        (tmp_path / target).mkdir()
        sources = find_sources(str(disk), warnings.append)
        return restore(sources, tmp_path / target, first_wins=False, warn=warnings.append)

    whole = restored("whole")
    assert whole and not warnings
    for checksum in disk.glob("jetstream/$G/streams/*/meta.sum"):
        checksum.write_text("0" * 16)
    assert restored("torn") == whole
    assert len(warnings) == len(whole) and "fails its checksum" in warnings[0]

    (disk / "jetstream/$G/streams/control/meta.inf").write_text("{")
    with pytest.raises(InputError, match="configuration of `control`"):
        restored("unreadable")
