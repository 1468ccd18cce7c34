# From the repository root: docker build -f deploy/Dockerfile -t lirra .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=unknown
RUN CGO_ENABLED=0 go build -trimpath -ldflags="-s -w -X main.version=$VERSION" -o /lirra ./cmd/lirra && mkdir /state

FROM scratch
COPY --from=build /lirra /usr/local/bin/lirra
COPY --from=build --chown=65532:65532 /state /var/lib/lirra
# TZ selects the zone in which a relay's data cap resets.
COPY --from=build /usr/local/go/lib/time/zoneinfo.zip /
ENV ZONEINFO=/zoneinfo.zip
# The default state directory becomes /var/lib/lirra/ROLE.
ENV XDG_CONFIG_HOME=/var/lib PATH=/usr/local/bin
USER 65532:65532
VOLUME /var/lib/lirra
ENTRYPOINT ["lirra"]
