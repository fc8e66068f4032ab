#!/usr/bin/env bash
# Starts an engine and its pod on this machine, and returns at once. Slot N has GPU N, and the port FIRST_PORT + N.
set -euo pipefail
home=$RUN_DIR/$LANTERNFALL_POD
mkdir -p "$RUN_DIR"
mkdir -m 700 -p "$home"
# A controller whose store was restored from a backup may ask again.
[[ -z $(find -H "$RUN_DIR" -maxdepth 1 -name 'slot-*' -lname "$LANTERNFALL_POD") ]] || exit 0

for ((slot = 0; slot < SLOTS; slot++)); do
    ln -sT "$LANTERNFALL_POD" "$RUN_DIR/slot-$slot" 2>/dev/null && break
done
((slot < SLOTS)) || { echo "every slot is taken"; exit 75; }
port=$((FIRST_PORT + slot))
url=http://127.0.0.1:$port
flags=(--host 127.0.0.1 --port "$port")
# KV_EVENTS. Gain: the pod learns what its engine evicts; not measured. Why off: an engine that lacks the flag
# would not start, but commands.toml sets it. Turn on: for any engine that takes vLLM's --kv-events-config. See
# journal/one-agent-on-vllm.md.
if [[ ${KV_EVENTS:-} ]]; then # They hold prompts' tokens, so they go over sockets in this pod's own folder.
    url+="?kv_events=ipc://$home/events&kv_replay=ipc://$home/replay"
    ends='"endpoint": "ipc://'$home'/events", "replay_endpoint": "ipc://'$home'/replay"'
    flags+=(--kv-events-config '{"enable_kv_cache_events": true, '"$ends"'}')
fi

read -ra engine <<<"${ENGINE_COMMAND//$'\n'/ }" # Split first, so that a model's name stays one word.

serve() {
    CUDA_VISIBLE_DEVICES=$slot "${engine[@]//\{model\}/"${LANTERNFALL_MODEL:-}"}" "${flags[@]}" >"$home/engine.log" 2>&1 &
    ${LANTERNFALL:-lanternfall} node "$LANTERNFALL_ROLE" --rented --name "$LANTERNFALL_POD" \
        --region "$LANTERNFALL_REGION" --engine "$url" --state "$home" &
    echo $! >"$home/pod.pid"
    # Neither is any use alone. When the pod leaves the cluster, the controller replaces it.
    wait -n || true
    kill -TERM 0
}

set -m # So that all of it is one process group, which stop.sh can end.
serve >"$home/pod.log" 2>&1 </dev/null &
echo $! >"$home/group.pid"
