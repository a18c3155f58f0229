# Build it from an unpacked release: docker build -f deploy/Dockerfile -t harbinger .
FROM eclipse-temurin:25-jre
RUN groupadd --gid 10001 harbinger && useradd --uid 10001 --gid 10001 harbinger && install -d -o harbinger /data
COPY bin /opt/harbinger/bin
COPY lib/harbinger.jar /opt/harbinger/lib/
RUN JAVA_OPTS=-Xmx2g /opt/harbinger/bin/harbinger prepare
USER 10001:10001
VOLUME /data
EXPOSE 7400 8080
ENTRYPOINT ["/opt/harbinger/bin/harbinger"]
CMD ["--help"]
