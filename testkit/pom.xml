<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.steadytail</groupId>
    <artifactId>steadytail</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>steadytail-testkit</artifactId>
  <description>Seeded time, network and disk for tests, and clusters of real processes.</description>

  <dependencies>
    <dependency>
      <groupId>io.steadytail</groupId>
      <artifactId>steadytail-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
