# The image of a node, a worker and the command line. See docs/operating/container-image.md.
ARG BASE_IMAGE=debian:bookworm-slim

FROM ${BASE_IMAGE} AS base
RUN apt-get update \
    && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends ca-certificates etcd-server python3 \
    && rm -rf /var/lib/apt/lists/*

FROM base AS build
RUN apt-get update \
    && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends python3-venv \
    && python3 -m venv /opt/uv && /opt/uv/bin/pip install uv
WORKDIR /source
COPY pyproject.toml uv.lock README.md LICENSE ./
COPY src src
# For example "--extra torch".
ARG UV_SYNC_FLAGS=""
RUN UV_PROJECT_ENVIRONMENT=/opt/expunge \
    /opt/uv/bin/uv sync --frozen --no-dev --no-editable --no-cache --extra kafka ${UV_SYNC_FLAGS}
COPY scripts/compile_kernels.py ./
# Such as x86-64-v3. By default the kernels are for the CPU of the building machine.
ARG CPU_NAME=""
RUN echo "${CPU_NAME:+export NUMBA_CPU_NAME=$CPU_NAME NUMBA_CPU_FEATURES=}" > /opt/expunge/cpu.sh
# Numba's cache names the modification time of each source file, of which an image keeps only the whole seconds.
RUN find /opt/expunge -name '*.py' -exec touch --date "@$(date +%s)" {} + \
    && /opt/expunge/bin/python -m compileall -q -j 0 /opt/expunge/lib \
    && . /opt/expunge/cpu.sh \
    && NUMBA_CACHE_DIR=/opt/expunge/kernel-cache /opt/expunge/bin/python compile_kernels.py \
    && chmod -R a+rX /opt/expunge
COPY deploy/entrypoint /opt/expunge/bin/entrypoint

FROM base
COPY --from=build /opt/expunge /opt/expunge
RUN useradd --uid 8700 --home-dir /tmp --shell /usr/sbin/nologin expunge \
    && install -d -o expunge -g expunge /var/lib/expunge
ENV PATH=/opt/expunge/bin:/usr/local/bin:/usr/bin:/bin NUMBA_CACHE_DIR=/tmp/kernel-cache
USER 8700:8700
WORKDIR /var/lib/expunge
EXPOSE 8700-8711
ENTRYPOINT ["/opt/expunge/bin/entrypoint"]
CMD ["--help"]
