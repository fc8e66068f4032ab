#!/usr/bin/env bash
# Starts an engine and its pod on this machine, and returns at once. Slot N has GPU N, and the port FIRST_PORT + N.
set -euo pipefail
home=$RUN_DIR/$LANTERNFALL_POD
mkdir -p "$home"

for ((slot = 0; slot < SLOTS; slot++)); do
    ln -sT "$LANTERNFALL_POD" "$RUN_DIR/slot-$slot" 2>/dev/null && break
done
((slot < SLOTS)) || { echo "every slot is taken"; exit 75; }
port=$((FIRST_PORT + slot))

serve() {
    CUDA_VISIBLE_DEVICES=$slot $ENGINE_COMMAND --host 127.0.0.1 --port "$port" >"$home/engine.log" 2>&1 &
    ${LANTERNFALL:-lanternfall} node "$LANTERNFALL_ROLE" --rented --name "$LANTERNFALL_POD" \
        --region "$LANTERNFALL_REGION" --engine "http://127.0.0.1:$port" --state "$home" &
    echo $! >"$home/pod.pid"
    # Neither is any use alone. When the pod leaves the cluster, the controller replaces it.
    wait -n || true
    kill -TERM 0
}

set -m # So that all of it is one process group, which stop.sh can end.
serve >"$home/pod.log" 2>&1 </dev/null &
echo $! >"$home/group.pid"
