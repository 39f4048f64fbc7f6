<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.steadytail</groupId>
    <artifactId>steadytail</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>steadytail-bench</artifactId>
  <description>Load, scenarios and rivals. Not shipped.</description>

  <properties>
    <skip.lib>false</skip.lib>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.steadytail</groupId>
      <artifactId>steadytail-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-redis</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-rng-sampling</artifactId>
      <version>1.6</version>
    </dependency>
    <dependency>
      <groupId>org.apache.cassandra</groupId>
      <artifactId>java-driver-core</artifactId>
      <version>4.19.4</version>
      <exclusions>
        <!-- Jackson 2 serves only the driver's cloud features, and its jars share Jackson 3's names. -->
        <exclusion>
          <groupId>com.fasterxml.jackson.core</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.steadytail</groupId>
      <artifactId>steadytail-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
