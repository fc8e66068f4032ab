#!/usr/bin/env bash
# Ends whatever start.sh began for this pod, and frees its slot. It succeeds if there is nothing left to end.
set -euo pipefail
home=$RUN_DIR/$LANTERNFALL_POD

await_end() {
    for ((tries = 0; tries < 100; tries++)); do
        kill -0 -- "-$group" 2>/dev/null || return 0
        sleep 0.2
    done
    return 1
}

# A stop outlives its controller, and the next leader runs it again, so stops of one pod take turns.
if [[ -d $home ]]; then
    exec 9<"$home"
    flock 9
fi
if [[ -e $home/group.pid ]]; then
    group=$(<"$home/group.pid")
    # The controller has usually drained it already. If not, the pod first moves its streams, and then all ends.
    kill -TERM "$(<"$home/pod.pid")" 2>/dev/null || kill -TERM -- "-$group" 2>/dev/null || true
    await_end || kill -KILL -- "-$group" || await_end # It may have ended just before the kill.
    rm "$home/group.pid"
fi
for slot in "$RUN_DIR"/slot-*; do # Another pod's may vanish meanwhile.
    [[ $(readlink "$slot") != "$LANTERNFALL_POD" ]] || rm -f "$slot"
done
