{{- /* The settings that are no part of a model's identity, as in engine/vllm/harmless.py. */}}
{{- define "harmlessFlags" }}
ac aggregate-engine-logging all2all-backend allow-credentials allow-deprecated-quantization allowed-headers
allowed-local-media-path allowed-media-domains allowed-methods allowed-origins
anthropic-disabled-thinking-effort api-key api-server-count asc async-scheduling attention-backend
attention-config aux-output-config block-size cc collect-detailed-traces compilation-config
cp-kv-cache-interleave-size cpu-distributed-timeout-seconds cpu-offload-gb cpu-offload-params
cudagraph-capture-sizes cudagraph-metrics custom-histogram-buckets data-parallel-address data-parallel-backend
data-parallel-external-lb data-parallel-hybrid-lb data-parallel-multi-port-external-lb data-parallel-rank
data-parallel-rpc-port data-parallel-size data-parallel-size-local data-parallel-start-rank
data-parallel-supervisor-port dbo-decode-token-threshold dbo-prefill-token-threshold dcp dcp-comm-backend
dcp-kv-cache-interleave-size dcp-q-replicate decode-context-parallel-size device-ids device-memory-utilization
disable-access-log-for-endpoints disable-cascade-attn disable-chunked-mm-input disable-custom-all-reduce
disable-fastapi-docs disable-hybrid-kv-cache-manager disable-log-stats disable-nccl-for-dp-synchronization
disable-uvicorn-access-log distributed-executor-backend distributed-timeout-seconds download-dir dp
dp-supervisor-probe-failure-threshold dp-supervisor-probe-interval-s dp-supervisor-probe-timeout-s
dp-sync-interval dpa dpb dpe dph dpl dpm dpn dpp dpr ec-manager-config ec-transfer-config
elastic-ep-max-dp-size enable-batch-sharded-sampling enable-chunked-prefill enable-cumem-allocator enable-dbo
enable-elastic-ep enable-ep-weight-filter enable-eplb enable-expert-parallel enable-fault-tolerance
enable-flash-late-interaction enable-flashinfer-autotune enable-force-include-usage enable-hc-sp
enable-layerwise-nvtx-tracing enable-log-deltas enable-log-outputs enable-log-requests
enable-logging-iteration-details enable-lora enable-mamba-shared-prefix-checkpoint enable-mfu-metrics
enable-nccl-comm-suspend enable-offline-docs enable-per-request-metrics enable-prefix-caching
enable-prompt-embeds enable-prompt-tokens-details enable-request-id-headers enable-scale-out
enable-server-load-tracking enable-shm-tensor-arena enable-sleep-mode enable-ssl-refresh
enable-tokenizer-info-endpoint enforce-eager ep eplb-config expert-placement-strategy
fail-on-environ-validation fault-tolerance-config fingerprint-mode fingerprint-value fully-sharded-loras
gdn-prefill-backend gpu-memory-utilization grpc grpc-port h h11-max-header-count h11-max-incomplete-event-size
headless help hf-token host ir-op-priority jit-monitor-mode jit-monitor-verbose kda-decode-backend
kda-prefill-backend kernel-config kv-cache-memory-bytes kv-cache-metrics kv-cache-metrics-sample
kv-events-config kv-offloading-backend kv-offloading-size kv-transfer-config linear-backend log-config-file
log-error-stack log-level logging-config long-prefill-token-threshold long-prefill-token-threshold-adaptive
lora-modules mamba-backend mamba-block-size mamba-cache-mode mamba-ssu-algorithm master-addr master-port
max-cpu-loras max-cudagraph-capture-size max-log-len max-lora-cls-labels max-lora-rank max-loras max-model-len
max-num-active-seqs max-num-batched-tokens max-num-queued-reqs max-num-queued-tokens max-num-scheduled-tokens
max-num-seqs max-parallel-loading-workers mm-encoder-attn-backend mm-encoder-fp8-scale-save-margin
mm-encoder-fp8-scale-save-path mm-encoder-tp-mode mm-hasher-algorithm mm-ipc-gpu-memory-gb
mm-processor-cache-gb mm-processor-cache-type mm-shm-cache-max-object-size-mb mm-tensor-ipc model moe-backend
n nnodes node-rank num-gpu-blocks-override numa-bind numa-bind-cpus numa-bind-nodes offload-backend
offload-group-size offload-num-in-group offload-params offload-prefetch-step optimization-level
otlp-traces-endpoint pcp per-request-spec-decode-metrics performance-mode pipeline-parallel-size port pp
prefill-context-parallel-size prefill-schedule-interval prefix-cache-retention-interval
prefix-caching-hash-algo prefix-match-unit profiler-config pt-load-map-location r ray-workers-use-nsight
renderer-num-workers replayssm-buffer-len root-path safetensors-load-strategy safetensors-prefetch-block-size
safetensors-prefetch-num-threads sc scheduler-reserve-full-isl scheduling-policy seed served-model-name
show-hidden-metrics-for-version shutdown-timeout skip-mm-profiling sleep-mode-offload-cudagraph
sleep-preserve-parameter-names sparse-indexer-topk-backend spec-method spec-model spec-tokens
specialize-active-lora speculative-config sse-keep-alive-interval ssl-ca-certs ssl-cert-reqs ssl-certfile
ssl-ciphers ssl-keyfile stream-interval tensor-parallel-size tp ubatch-size uds use-tqdm-on-load
uvicorn-log-level watermark
{{- end }}

{{- define "harmlessVariables" }}
ADAPTIVE_VERIFICATION_PROFILE_CONTEXT_LEN ALLOW_CHUNKED_LOCAL_ATTN_WITH_HYBRID_KV_CACHE
ALLOW_INSECURE_SERIALIZATION ALLOW_LONG_MAX_MODEL_LEN ALLOW_RUNTIME_LORA_UPDATING ALLREDUCE_USE_FLASHINFER
ALLREDUCE_USE_FLASHINFER_PCIE_IPC ALLREDUCE_USE_SYMM_MEM API_KEY ASSETS_CACHE ASSETS_CACHE_MODEL_CLEAN
AUDIO_FETCH_TIMEOUT BLOCKSCALE_FP8_GEMM_FLASHINFER BUILD_COMMIT BUILD_PIPELINE BUILD_URL CACHE_ROOT
CHAT_TEMPLATE_RENDER_TIMEOUT COMPILE_CACHE_SAVE_FORMAT COMPUTE_NANS_IN_LOGITS CONFIGURE_LOGGING CONFIG_ROOT
CPU_ATTN_SPLIT_KV CPU_CI_ENV CPU_KVCACHE_SPACE CPU_NUM_OF_RESERVED_CPU CPU_OMP_THREADS_BIND CUDART_SO_PATH
CUDA_COMPATIBILITY_PATH CUSTOM_SCOPES_FOR_PROFILING DBO_COMM_SMS DCP_Q_REPLICATE DEBUG_DUMP_PATH
DEBUG_LOG_API_SERVER_RESPONSE DEBUG_MFU_METRICS DEBUG_WORKSPACE DEEPEP_BUFFER_SIZE_MB
DEEPEP_HIGH_THROUGHPUT_FORCE_INTRA_NODE DEEPEP_LOW_LATENCY_USE_MNNVL DEEPEP_V2_ALLOW_HYBRID_MODE
DEEPEP_V2_ALLOW_MULTIPLE_REDUCTION DEEPEP_V2_PREFER_OVERLAP DEEP_GEMM_WARMUP DISABLED_KERNELS
DISABLE_COMPILE_CACHE DISABLE_DSV4_MEGAMOE_SHARED_EXPERT_FUSION DISABLE_LOG_LOGO DISABLE_PYNCCL
DISABLE_REQUEST_ID_RANDOMIZATION DISABLE_SHARED_EXPERTS_STREAM DISTRIBUTED_USE_SPLIT_GROUP
DOCKER_BUILD_CONTEXT DO_NOT_TRACK DP_MASTER_IP DP_MASTER_PORT DP_RANK DP_RANK_LOCAL DP_SIZE
EC_SIDE_CHANNEL_HOST EC_SIDE_CHANNEL_PORT ELASTIC_EP_DRAIN_REQUESTS ELASTIC_EP_SCALE_UP_LAUNCH
ENABLE_COHERE_API ENABLE_CUDAGRAPH_GC ENABLE_CUDA_COMPATIBILITY ENABLE_FLA_PACKED_RECURRENT_DECODE
ENABLE_GEMM_RS ENABLE_HPC_OPS ENABLE_INDUCTOR_COORDINATE_DESCENT_TUNING ENABLE_INDUCTOR_MAX_AUTOTUNE
ENABLE_PREGRAD_PASSES ENABLE_RESPONSES_API_STORE ENABLE_STARTUP_PLAN ENABLE_V1_MULTIPROCESSING
ENGINE_READY_TIMEOUT_S EXECUTE_MODEL_TIMEOUT_SECONDS FASTSAFETENSORS_QUEUE_SIZE FLASHINFER_ALLREDUCE_BACKEND
FLASHINFER_AUTOTUNE_CACHE_DIR FLASHINFER_AUTOTUNE_SKIP_OPS FLASHINFER_WORKSPACE_BUFFER_SIZE FORCE_AOT_LOAD
GC_DEBUG GDN_DECODE_KERNEL GPU_NIC_PCIE_MAPPING GPU_SYNC_CHECK HAS_FLASHINFER_CUBIN HOST_IP
HTTP_TIMEOUT_KEEP_ALIVE HUMMING_MOE_GEMM_TYPE IMAGE_FETCH_TIMEOUT IMAGE_TAG KEEP_ALIVE_ON_ENGINE_DEATH
KIMI_K3_GEMM_AR KIMI_K3_SHARD_SP_SHARED_EXPERT KV_CACHE_LAYOUT KV_EVENTS_USE_INT_BLOCK_HASHES
KV_OFFLOAD_MAX_BATCH_DESCRIPTORS LOGGING_COLOR LOGGING_CONFIG_PATH LOGGING_LEVEL LOGGING_PREFIX LOGGING_STREAM
LOG_BATCHSIZE_INTERVAL LOG_MODEL_INSPECTION LOG_STATS_INTERVAL LOOPBACK_IP LORA_DISABLE_PDL
LORA_ENABLE_DUAL_STREAM MAIN_CUDA_VERSION MARLIN_USE_ATOMIC_ADD MAX_AUDIO_CLIP_FILESIZE_MB
MAX_AUDIO_DECODE_BYTES MAX_AUDIO_PREPROCESS_WORKERS MAX_COMPLETION_PROMPTS MAX_EMBED_DECODE_BYTES
MAX_MEDIA_DOWNLOAD_SIZE_MB MAX_N_SEQUENCES MAX_TOKENS_PER_EXPERT_FP4_MOE MEDIA_CACHE MEDIA_CACHE_MAX_SIZE_MB
MEDIA_CACHE_TTL_HOURS MEDIA_FETCH_MAX_RETRIES MEDIA_LOADING_THREAD_COUNT MEDIA_URL_ALLOW_REDIRECTS
MEMORY_PROFILER_ESTIMATE_CUDAGRAPHS MLA_DISABLE MOE_SKIP_PADDING MOE_USE_DEEP_GEMM
MOONCAKE_ABORT_REQUEST_TIMEOUT MOONCAKE_BOOTSTRAP_PORT MOONCAKE_CONNECTOR_TIMEOUT
MOONCAKE_DISK_STAGING_USABLE_RATIO MOONCAKE_LOAD_RECV_THREADS MOONCAKE_STORE_TIER_LOG MQ_MAX_CHUNK_BYTES_MB
MSGPACK_ZERO_COPY_THRESHOLD MULTI_STREAM_GEMM_TOKEN_THRESHOLD MXFP4_EMULATION_DEQUANT_AT_LOAD
MXFP8_EMULATION_DEQUANT_AT_LOAD NCCL_INCLUDE_PATH NCCL_SO_PATH NIC_SELECTION_VARS NIXL_SIDE_CHANNEL_HOST
NIXL_SIDE_CHANNEL_PORT NO_USAGE_STATS NVTX_SCOPES_FOR_PROFILING OBJECT_STORAGE_SHM_BUFFER_NAME
P2P_HANDSHAKE_TIMEOUT_S P2P_IDLE_TIMEOUT_S P2P_MAX_PEERS P2P_SIDE_CHANNEL_HOST P2P_SIDE_CHANNEL_PORT
PATTERN_MATCH_DEBUG PORT PP_LAYER_PARTITION PROCESS_NAME_PREFIX RAISE_ON_LOGIT_NANS RANDOMIZE_DP_DUMMY_INPUTS
RAY_BUNDLE_INDICES RAY_DP_PACK_STRATEGY RAY_DP_PLACEMENT_NODE_IPS RAY_EXTRA_ENV_VARS_TO_COPY
RAY_EXTRA_ENV_VAR_PREFIXES_TO_COPY RAY_PER_WORKER_GPUS REGEX_COMPILATION_TIMEOUT_S REPLICATE_EMBED
RINGBUFFER_WARNING_INTERVAL ROCM_AITER_MEGA_MOE_FUSE_SHARED_EXPERTS ROCM_AITER_MLA_ASM_PADDING
ROCM_AITER_MLA_DCP_VERIFY ROCM_AITER_MOE_DISPATCH_POLICY ROCM_FP8_PADDING ROCM_MOE_PADDING ROCM_MONO_DECODE
ROCM_QUICK_REDUCE_CAST_BF16_TO_FP16 ROCM_QUICK_REDUCE_MAX_SIZE_BYTES_MB ROCM_QUICK_REDUCE_MIN_SIZE_BYTES_MB
ROCM_QUICK_REDUCE_QUANTIZATION_MIN_SIZE_KB ROCM_SHUFFLE_KV_CACHE_LAYOUT ROCM_SLEEP_MEM_CHUNK_SIZE
ROCM_USE_AITER ROCM_USE_AITER_CUSTOM_AR ROCM_USE_AITER_FP4BMM ROCM_USE_AITER_FP4_ASM_GEMM
ROCM_USE_AITER_FP8BMM ROCM_USE_AITER_FUSION_SHARED_EXPERTS ROCM_USE_AITER_LINEAR ROCM_USE_AITER_LINEAR_HIPBMM
ROCM_USE_AITER_MHA ROCM_USE_AITER_MLA ROCM_USE_AITER_MOE ROCM_USE_AITER_MOE_SITUV2 ROCM_USE_AITER_RMSNORM
ROCM_USE_AITER_TRITON_GEMM ROCM_USE_AITER_TRITON_ROPE ROCM_USE_AITER_TRITON_SPARSE_MLA
ROCM_USE_AITER_UNIFIED_ATTENTION ROCM_USE_SKINNY_GEMM RPC_BASE_PATH RUST_FRONTEND_PATH SERVER_DEV_MODE
SHARED_EXPERTS_STREAM_TOKEN_THRESHOLD SKIP_MODEL_NAME_VALIDATION SKIP_P2P_CHECK
SKIP_PRECOMPILED_VERSION_SUFFIX SKIP_VERSION_SUFFIX SPARSE_INDEXER_MAX_LOGITS_MB SSM_CONV_STATE_LAYOUT
TARGET_DEVICE TPU_USING_PATHWAYS TRACE_FUNCTION TRITON_FORCE_FIRST_CONFIG TRITON_JIT_WARMUP_NUM_THREADS
TRITON_USE_TD TUNED_CONFIG_FOLDER USAGE_SOURCE USAGE_STATS_SERVER USE_AOT_COMPILE USE_BREAKABLE_CUDAGRAPH
USE_BYTECODE_HOOK USE_DEEP_GEMM USE_DEEP_GEMM_TMA_ALIGNED_SCALES USE_DIRECT_DCP_A2A USE_DIRECT_DCP_KV_GATHER
USE_DIRECT_DCP_Q_GATHER USE_FLASHINFER_MOE_INT4 USE_FLASHINFER_SAMPLER USE_FUSED_MOE_GROUPED_TOPK
USE_HW_AGNOSTIC USE_LAYERNAME USE_MEGA_AOT_ARTIFACT USE_MODELSCOPE USE_NCCL_SYMM_MEM USE_OINK_OPS
USE_PRECOMPILED USE_PRECOMPILED_RUST USE_RAY_COMPILED_DAG_CHANNEL_TYPE USE_RAY_COMPILED_DAG_OVERLAP_COMM
USE_RAY_V2_EXECUTOR_BACKEND USE_RAY_WRAPPED_PP_COMM USE_RUST_BENCH USE_SIMPLE_KV_OFFLOAD USE_SPINLOOP_EXT
USE_STANDALONE_COMPILE USE_TRITON_AWQ V1_OUTPUT_PROC_CHUNK_SIZE V1_USE_OUTLINES_CACHE VIDEO_FETCH_TIMEOUT
WEIGHT_OFFLOADING_DISABLE_PIN_MEMORY WEIGHT_OFFLOADING_DISABLE_UVA WORKER_MULTIPROC_METHOD
WORKER_SHUTDOWN_TIMEOUT_SECONDS WSL2_ENABLE_PIN_MEMORY XGRAMMAR_CACHE_MB XLA_CACHE_PATH
XLA_CHECK_RECOMPILATION XLA_USE_SPMD XPU_FORCE_N_CONTIG_WEIGHT XPU_INC_WNA16_BACKEND XPU_PP_MICROBATCH
XPU_USE_SAMPLER_KERNEL ZENTORCH_WEIGHT_PREPACK
{{- end }}

{{- define "addressOrSecret" }}_(HOST|PORT|ADDR|IP|URL|PROTO|TCP|UDP|KEY|TOKEN|SECRET|PASSWORD)$|_SERVICE_PORT_{{- end }}
