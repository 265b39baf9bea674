// Uploads "content" to BUCKET KEY through a URL that the JavaScript SDK presigns with its defaults.
const { PutObjectCommand, S3Client } = require("@aws-sdk/client-s3");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

async function uploadObject(bucket, key) {
  const client = new S3Client({ endpoint: process.env.AWS_ENDPOINT_URL, region: "us-east-1", forcePathStyle: true });
  const url = await getSignedUrl(client, new PutObjectCommand({ Bucket: bucket, Key: key }));
  const response = await fetch(url, { method: "PUT", body: "content" });
  console.log(response.status, await response.text());
}

uploadObject(...process.argv.slice(2));
