<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.steadytail</groupId>
    <artifactId>steadytail</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>steadytail-core</artifactId>
  <description>Versions, limits, and the seams for time, disk and pacing.</description>

  <!-- For Java 21, but not by its release, which would hide java.lang.foreign. examples/check checks the calls. -->
  <properties>
    <maven.compiler.release/>
    <maven.compiler.source>21</maven.compiler.source>
    <maven.compiler.target>21</maven.compiler.target>
    <javac.lint>-Xlint:-options</javac.lint>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
        <filtering>true</filtering>
      </resource>
    </resources>
  </build>
</project>
