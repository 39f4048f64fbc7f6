<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.steadytail</groupId>
    <artifactId>steadytail</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>steadytail-client</artifactId>
  <description>The coordinator and the Java client.</description>

  <properties>
    <maven.compiler.release>21</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.steadytail</groupId>
      <artifactId>steadytail-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.steadytail</groupId>
      <artifactId>steadytail-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
