# Adds gulmora to an engine's image. The build context is a directory with the static binary `gulmora`.
# For the other roles, BASE_IMAGE can be any small image with a shell.
ARG BASE_IMAGE
FROM $BASE_IMAGE
ARG BASE_IMAGE
# Workers register this value, and `gulmora status` reports a change outside an epoch.
# So name BASE_IMAGE by its digest, or by a tag that never moves.
ENV GULMORA_ENGINE_BUILD=$BASE_IMAGE
COPY --chmod=755 gulmora /usr/local/bin/gulmora
ENTRYPOINT ["/usr/local/bin/gulmora"]
CMD ["--help"]
