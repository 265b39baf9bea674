"""Downloads the path in the first argument with the AWS Common Runtime, and prints the number of bytes."""

import os
import sys
import urllib.parse

from awscrt import auth, http, s3

endpoint = urllib.parse.urlparse(os.environ["AWS_ENDPOINT_URL"])
credentials = auth.AwsCredentialsProvider.new_static(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
signing = s3.create_default_s3_signing_config(region="us-east-1", credential_provider=credentials)
client = s3.S3Client(region="us-east-1", tls_mode=s3.S3RequestTlsMode.DISABLED, signing_config=signing)
chunks = []
download = client.make_request(
    type=s3.S3RequestType.GET_OBJECT,
    request=http.HttpRequest("GET", sys.argv[1], http.HttpHeaders([("Host", endpoint.netloc)])),
    on_body=lambda chunk, **_: chunks.append(chunk),
)
download.finished_future.result(60)
print(sum(map(len, chunks)))
