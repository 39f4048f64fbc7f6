# From an unpacked release archive:  docker build -f deploy/docker/Dockerfile -t steadytail:0.6.0 .
FROM eclipse-temurin:25-jre

COPY bin /opt/steadytail/bin
COPY lib /opt/steadytail/lib
RUN useradd --system --uid 10001 steadytail && install -d -o steadytail /var/lib/steadytail

ENV PATH=/opt/steadytail/bin:$PATH
USER 10001
VOLUME /var/lib/steadytail
EXPOSE 7400 7400/udp 7700
ENTRYPOINT ["steadytail"]
CMD ["server", "--config", "/etc/steadytail/steadytail.conf"]
