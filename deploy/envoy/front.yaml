# Envoy as the front of one region. Replace the schedulers' addresses, and add TLS to the first listener.
#
#     envoy -c deploy/envoy/front.yaml
#
# It keeps new requests away from schedulers that are dead, frozen, draining or degraded, and sends them to another
# region if too few are left here. It cannot resume a stream that has begun: the client does that, through this front.
# A new stream that meets a frozen scheduler is tried at another after 0.6 s, if `stream` comes last in its body. One
# with X-Deadline-Ms is not, because its deadline would start again. A POST in HTTP/1.0 gets 426.
static_resources:
  listeners:
    # After `Connection: close`, the HTTP filter closes its socket at once, and the kernel soon discards what a slow
    # reader has left of the reply. So the socket belongs to this listener, which keeps it until the client closes.
    - name: front
      address:
        socket_address: {address: 0.0.0.0, port_value: 8000}
      socket_options: [{description: SO_KEEPALIVE on Linux, level: 1, name: 9, int_value: 1}]
      filter_chains:
        - filters:
            - name: envoy.filters.network.tcp_proxy
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.tcp_proxy.v3.TcpProxy
                stat_prefix: sockets
                cluster: requests
                idle_timeout: 172800s  # Raise this if your deadlines are longer than two days.
    - name: requests
      address: &requests {pipe: {path: "@lanternfall-envoy"}}  # Two Envoys on one machine need two names.
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: front
                # A reply that is not streamed is silent until it is whole. The scheduler enforces the deadline.
                stream_idle_timeout: 0s
                request_timeout: 30s
                # By default, what a slow reader has left of a reply is dropped 1 s after its connection is to close.
                delayed_close_timeout: 0s
                http_filters:
                  # Only the body says whether a reply is streamed, and only a streamed one can be hedged.
                  # No key has been checked yet, and parsing a large body would stall every stream. So only its end
                  # is searched, for a field after which just one more brace closes than opens.
                  - name: envoy.filters.http.lua
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.lua.v3.Lua
                      default_source_code:
                        inline_string: |
                          function envoy_on_request(handle)
                            local body, is_streamed = handle:body(), false
                            if body then
                              local size = math.min(body:length(), 32768)
                              local rest = body:getBytes(body:length() - size, size):match('"stream"%s*:%s*true(.*)')
                              is_streamed = rest ~= nil and ("{" .. rest):match("^%b{}%s*$") ~= nil
                            end
                            handle:headers():replace("x-is-streamed", tostring(is_streamed))
                          end
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router
                route_config:
                  virtual_hosts:
                    - name: lanternfall
                      domains: ["*"]
                      routes:
                        # The operator's routes are not for the public.
                        - match: {prefix: /admin}
                          direct_response: {status: 404}
                        - match: {path: /metrics}
                          direct_response: {status: 404}
                        # A running scheduler soon answers a resume or says `102 Processing`, so a silent one is passed over.
                        - match:
                            prefix: /v1/
                            headers: [{name: last-event-id, present_match: true}]
                          request_headers_to_add: &heartbeats
                            - header: {key: x-proxy-takes-heartbeats, value: "1"}
                          route:
                            cluster: schedulers
                            timeout: 0s
                            retry_policy:
                              # A 429 is the fleet's answer and not one scheduler's, so it is passed on.
                              retry_on: connect-failure,reset,retriable-status-codes
                              retriable_status_codes: [503]
                              num_retries: 3
                              retry_back_off: {base_interval: 0.005s}
                              host_selection_retry_max_attempts: 10
                              retry_host_predicate: &another_host
                                - name: envoy.retry_host_predicates.previous_hosts
                                  typed_config:
                                    "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
                              per_try_timeout: 0.4s
                        # Any second try would start a deadline again, so a client that sets one must retry for
                        # itself, as ours does.
                        - match:
                            prefix: /v1/
                            headers: [{name: x-deadline-ms, present_match: true}]
                          route: {cluster: schedulers, timeout: 0s}
                        # A new stream that reached a scheduler just as it froze is tried at a second as well, and
                        # the loser is cancelled. One that only waits its turn at admission is not: the scheduler
                        # says `102 Processing`, which ends Envoy's retries and is not passed on.
                        - match:
                            prefix: /v1/
                            headers: [{name: x-is-streamed, string_match: {exact: "true"}}]
                          request_headers_to_add: *heartbeats
                          route:
                            cluster: schedulers
                            timeout: 0s
                            hedge_policy: {hedge_on_per_try_timeout: true}
                            retry_policy:
                              retry_on: connect-failure,reset,retriable-status-codes
                              retriable_status_codes: [503]
                              num_retries: 3
                              host_selection_retry_max_attempts: 10
                              retry_host_predicate: *another_host
                              per_try_timeout: 0.6s
                        # A connection that is reset later may have had its reply, which would be billed twice.
                        - match: {prefix: /}
                          request_headers_to_add: *heartbeats
                          route:
                            cluster: schedulers
                            timeout: 0s
                            retry_policy:
                              retry_on: connect-failure,reset-before-request,retriable-status-codes
                              retriable_status_codes: [503]
                              num_retries: 3
                              host_selection_retry_max_attempts: 10
                              retry_host_predicate: *another_host
      per_connection_buffer_limit_bytes: 33619968  # The largest body, with images. The Lua filter must hold it all.
  clusters:
    - name: schedulers
      type: STRICT_DNS
      dns_lookup_family: V4_PREFERRED
      connect_timeout: 0.6s
      lb_policy: LEAST_REQUEST
      common_lb_config:
        # If every health check fails, the fault is probably ours, so all are tried. Anything less is believed.
        healthy_panic_threshold: {value: 1}
      circuit_breakers:  # Each stream is a connection, and all of a scheduler's may need a retry at once.
        thresholds: [{max_connections: 400000, max_pending_requests: 50000, max_requests: 400000, max_retries: 50000}]
      health_checks:
        # A degraded scheduler says so with `X-Envoy-Degraded`. One that has no pod fails the check.
        - http_health_check: {path: /health}
          interval: 0.1s
          no_traffic_interval: 0.1s
          timeout: 0.4s
          unhealthy_threshold: 1
          healthy_threshold: 5
      load_assignment:
        cluster_name: schedulers
        # Half of a region's schedulers can carry it, so nothing goes abroad until fewer than that are healthy.
        policy: {overprovisioning_factor: 200}
        endpoints:
          - priority: 0  # This region.
            lb_endpoints:
              - endpoint: {address: {socket_address: {address: scheduler-0.us-east.example, port_value: 8000}}}
              - endpoint: {address: {socket_address: {address: scheduler-1.us-east.example, port_value: 8000}}}
          - priority: 1  # The nearest other.
            lb_endpoints:
              - endpoint: {address: {socket_address: {address: scheduler-0.us-central.example, port_value: 8000}}}
              - endpoint: {address: {socket_address: {address: scheduler-1.us-central.example, port_value: 8000}}}
    - name: requests
      circuit_breakers:
        thresholds: [{max_connections: 400000, max_pending_requests: 50000}]
      load_assignment:
        cluster_name: requests
        endpoints: [{lb_endpoints: [{endpoint: {address: *requests}}]}]
