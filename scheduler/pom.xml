<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.steadytail</groupId>
    <artifactId>steadytail</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>steadytail-scheduler</artifactId>
  <description>Paces background work and sheds load.</description>

  <dependencies>
    <dependency>
      <groupId>io.steadytail</groupId>
      <artifactId>steadytail-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.steadytail</groupId>
      <artifactId>steadytail-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
