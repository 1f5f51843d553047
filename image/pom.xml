<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.gtflow</groupId>
    <artifactId>gtflow-parent</artifactId>
    <version>0.2.0</version>
  </parent>

  <!-- A module of its own, because Jib skips those that are packaged as a POM. -->
  <artifactId>gtflow-image</artifactId>
  <description>The container image: the distribution in /opt/gtflow. See docs/guides/kubernetes.md.</description>

  <properties>
    <!-- Any image with Java 17 or later, bash and coreutils. -->
    <image.base>eclipse-temurin:17-jre</image.base>
    <image.name>gtflow:${project.version}</image.name>
    <image.architecture>amd64</image.architecture>
    <!-- "build" pushes the image instead of writing target/jib-image.tar. -->
    <image.goal>buildTar</image.goal>
  </properties>

  <dependencies>
    <!-- Only orders the build. -->
    <dependency>
      <groupId>dev.gtflow</groupId>
      <artifactId>gtflow-distribution</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <!-- Jib requires target/classes, which Maven creates only for a source or a resource. -->
    <resources>
      <resource>
        <directory>${project.basedir}</directory>
        <includes>
          <include>pom.xml</include>
        </includes>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <groupId>com.google.cloud.tools</groupId>
        <artifactId>jib-maven-plugin</artifactId>
        <version>3.5.4</version>
        <configuration>
          <containerizingMode>packaged</containerizingMode>
          <from>
            <image>${image.base}</image>
            <platforms>
              <platform>
                <architecture>${image.architecture}</architecture>
                <os>linux</os>
              </platform>
            </platforms>
          </from>
          <to>
            <image>${image.name}</image>
          </to>
          <container>
            <entrypoint>/opt/gtflow/bin/gtflow</entrypoint>
            <user>10001:10001</user>
            <workingDirectory>/tmp</workingDirectory>
            <ports>
              <port>7400-7402</port>
            </ports>
          </container>
          <extraDirectories>
            <paths>
              <path>
                <from>${project.parent.basedir}/distribution/target/gtflow/gtflow</from>
                <into>/opt/gtflow</into>
                <includes>bin/**,lib/**,examples/*/target/*.jar</includes>
              </path>
            </paths>
            <permissions>
              <permission>
                <file>/opt/gtflow/bin/*</file>
                <mode>755</mode>
              </permission>
              <permission>
                <file>/opt/gtflow/lib/native/**.so</file>
                <mode>755</mode>
              </permission>
            </permissions>
          </extraDirectories>
        </configuration>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>${image.goal}</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
