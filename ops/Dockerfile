# From the repository's root: docker build --file ops/Dockerfile --tag tally .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package tally

FROM debian:bookworm-slim
# The certificates are for an object store that is reached over HTTPS.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 tally
COPY --from=build /source/target/release/tally /usr/local/bin/tally
USER 7400
ENTRYPOINT ["tally"]
