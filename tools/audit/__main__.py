"""Audits a cluster from outside while its nodes fail. Options that are not listed go to `lanternfall up`."""

import argparse
import asyncio
import tempfile
from contextlib import nullcontext
from pathlib import Path
from random import Random
from time import monotonic

import msgspec

from tools.audit.bills import read_bill, read_opening_totals
from tools.audit.faults import Faults, read_faults
from tools.audit.judge import report
from tools.audit.oracle import Oracle
from tools.audit.probes import PROBES
from tools.audit.record import Record
from tools.audit.site import Site, running
from tools.audit.traffic import Traffic
from tools.audit.watch import leftovers, watch

BURST_PROMPT_TOKENS = 100_000


async def observe(file: Path, options: argparse.Namespace, record: Record) -> None:
    site = Site(file)
    record.has_emulated_links = not options.cluster and len(site.listing["fleet"]["regions"]) > 1
    oracle = Oracle.load(site.listing["fleet"]["tokenizer"])
    traffic = Traffic(site, oracle, record, Random(options.seed), options.deadline)
    async with site.http, asyncio.TaskGroup() as tasks:
        watcher = tasks.create_task(watch(site, record, is_local=not options.cluster))
        opening_totals = await read_opening_totals(traffic)
        for probe in PROBES:
            record.probes[str(probe.__doc__)] = await probe(traffic)
        if options.burst:
            record.probes[str(Traffic.burst.__doc__)] = await traffic.burst(
                options.burst, BURST_PROMPT_TOKENS
            )
        print(f"The calm part is over. Load runs for {options.seconds:.0f} s from now.", flush=True)
        record.from_s, record.until_s = monotonic(), monotonic() + options.seconds
        if not options.no_faults:
            tasks.create_task(Faults(site, record, Random(options.seed)).strike(options.fault_every))
        await traffic.offer(options.rate)
        record.probes["Nothing is held once the load has ended."] = await leftovers(site, within_s=60)
        watcher.cancel()
        await read_bill(traffic, opening_totals)
    if options.outside_faults:
        record.faults += read_faults(options.outside_faults)


def parse() -> tuple[argparse.Namespace, list[str]]:
    shown = argparse.ArgumentDefaultsHelpFormatter
    parser = argparse.ArgumentParser("python -m tools.audit", description=__doc__, formatter_class=shown)
    add = parser.add_argument
    add(
        "--seconds",
        type=float,
        default=600,
        help="of load, of which a leak needs 600 to show; the ledger's verdicts take a deadline and 30 s more",
    )
    add("--rate", type=float, default=12, help="requests a second")
    add("--deadline", type=float, default=40, help="of most requests, in seconds")
    add(
        "--burst",
        type=int,
        default=2000,
        help="the most long prompts to send beforehand, to overload the fleet",
    )
    add("--fault-every", type=float, default=10, help="seconds")
    add("--seed", type=int, default=1, help="for the traffic and the faults")
    add("--cluster", type=Path, help="the cluster.json of a running cluster with no other load")
    # Gain: it can audit a cluster on other machines; not measured. Why off: without faults little is tested.
    # Turn on: with --cluster, and list your own faults in --outside-faults. See journal/checkers-tightened.md.
    add("--no-faults", action="store_true", help="the audit makes none itself")
    add(
        "--outside-faults",
        type=Path,
        help="a file, read at the end, of those that you made once the calm part was over. Each line is like "
        "`FROM UNTIL SIGKILL scheduler NODE...`, in Unix seconds. No other fault excuses anything",
    )
    add("--out", type=Path, help="a new folder for the record and the logs; by default a temporary one")
    add("--judge", type=Path, help="only judge this record.json again")
    options, for_up = parser.parse_known_args()
    if options.cluster and (for_up or not options.no_faults):
        parser.error(
            "--cluster needs --no-faults, since its pids may be another machine's, and no option of up's"
        )
    return options, for_up


def main() -> int:
    options, for_up = parse()
    if options.judge:
        return not report(msgspec.json.decode(options.judge.read_bytes(), type=Record))
    out = options.out or Path(tempfile.mkdtemp(prefix="audit-"))
    out.mkdir(parents=True, exist_ok=True)
    record = Record(monotonic(), monotonic())
    try:
        with nullcontext(options.cluster) if options.cluster else running(out / "state", for_up) as file:
            asyncio.run(observe(file, options, record))
    finally:
        (out / "record.json").write_bytes(msgspec.json.encode(record))
        print(f"The record is in {out}.")
    return not report(record)


raise SystemExit(main())
