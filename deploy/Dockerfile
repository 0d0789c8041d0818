# Build in the root of an unpacked release archive:
#   docker build --file deploy/Dockerfile --tag viewstamp:0.5.0 .
FROM eclipse-temurin:25-jdk

COPY LICENSE /opt/viewstamp/
COPY bin /opt/viewstamp/bin
COPY lib /opt/viewstamp/lib
ENV PATH=/opt/viewstamp/bin:$PATH

# The first command creates the class data archive, which shortens every start.
RUN viewstamp --version \
    && groupadd --gid 10001 viewstamp \
    && useradd --uid 10001 --gid 10001 --no-create-home viewstamp \
    && install --directory --owner=10001 --group=10001 /var/lib/viewstamp

USER 10001:10001
EXPOSE 7401 7501 7601
ENTRYPOINT ["viewstamp"]
