# Build from the repository root: docker build -f deploy/Dockerfile -t sensorlog .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
# A JSON answer buffers long series in /tmp.
RUN CGO_ENABLED=0 go build -trimpath -o /image/sensorlog ./cmd/sensorlog && mkdir /image/data /image/witness /image/tmp

FROM scratch
COPY --from=build --chown=65532:65532 /image/ /
USER 65532:65532
# Mount a directory of the host's tmpfs at /witness. A container's own /dev/shm is
# lost with the container, which would make each restart count as a reboot.
ENV SENSORLOG_DATA_DIR=/data SENSORLOG_WITNESS_DIR=/witness
VOLUME /data
EXPOSE 7086 8086
ENTRYPOINT ["/sensorlog"]
CMD ["server"]
