# One image for every role, the store included. From the repository's root:
#     docker build -f deploy/Dockerfile -t lanternfall:0.4.0 .
# Python 3.14 takes less CPU than 3.11, and these images' builds of it are optimised by profile and at link time.
# The full image has the C compiler that the native modules need; the final one does without.
FROM python:3.14-bookworm AS build
RUN pip install --no-cache-dir uv==0.14.0
WORKDIR /source
COPY pyproject.toml setup.py requirements.txt README.md ./
COPY src src
# As constraints, the lock file pins what is needed to serve without bringing the development tools.
RUN uv venv /opt/lanternfall \
 && uv pip install --python /opt/lanternfall --compile-bytecode --constraint requirements.txt .
# The chart copies this into each engine's pod.
COPY plugin plugin
RUN uv pip install --python /opt/lanternfall --target /opt/lanternfall-vllm ./plugin

FROM python:3.14-slim-bookworm
COPY --from=build /opt/lanternfall /opt/lanternfall
COPY --from=build /opt/lanternfall-vllm /opt/lanternfall-vllm
ENV PATH=/opt/lanternfall/bin:$PATH
RUN install -d -o 10001 -g 10001 /var/lib/lanternfall
WORKDIR /var/lib/lanternfall
USER 10001:10001
# HTTP, and messages between nodes.
EXPOSE 8000 7000
ENTRYPOINT ["lanternfall"]
CMD ["--help"]
